"""The batched scheduler, one step and one token at a time, to check its closed forms against."""

from math import ceil, inf

from tests.standins.blockwise import BlockCache, HostTier


class Job:
    def __init__(self, number, names, prompt, reply, priority, arrives_s, leaves_s=inf):
        self.names, self.prompt, self.reply = names, prompt, reply
        self.order, self.arrives_s, self.leaves_s = (priority, number), arrives_s, leaves_s
        self.length, self.computed, self.reached, self.reserved = prompt, 0, 0, 0
        self.decoding, self.ended_s, self.cached = False, None, None
        self.prefilled = self.loaded = self.preemptions = self.service_s = self.busy_s = 0


class Stepwise:
    def __init__(self, spec):
        self.spec, self.size = spec, spec.block_tokens
        self.cache = BlockCache(spec.cache_tokens // self.size)
        self.tier = HostTier(spec.host_cache_tokens // self.size)
        self.waiting, self.loading, self.running, self.step = [], [], [], {}
        self.stepped_s = self.loaded_s = inf

    def play(self, jobs):
        for job in jobs:
            job.service_s = (
                self.spec.frontend_ms + self.spec.frontend_ms_per_k * job.prompt / 1000
            ) / 1000
            job.order = job.order[0], (job.arrives_s + job.service_s, job.order[1])
        jobs = [job for job in jobs if job.arrives_s + job.service_s <= job.leaves_s]
        calls = [(job.arrives_s + job.service_s, 0, job.order[1], job) for job in jobs]
        calls += [(job.leaves_s, 1, job.order[1], job) for job in jobs if job.leaves_s < inf]
        for at, leaves, _, job in [*sorted(calls), (inf, 0, 0, None)]:
            while (now := min(self.stepped_s, self.loaded_s)) <= at and now < inf:
                (self.end_load if now == self.loaded_s else self.end_step)(now)
                self.schedule(now)
            if leaves and job.ended_s is None:
                self.waiting.remove(job) if job in self.waiting else self.stop(job, at)
            elif job and not leaves:
                self.waiting.append(job)
            self.schedule(at)

    def schedule(self, now):
        if self.stepped_s < inf:
            return
        waited = len(self.waiting)
        alone = len(self.waiting + self.loading + self.running) == 1
        self.chunk = inf if alone else self.spec.chunk_tokens or inf
        for job in sorted(self.running, key=lambda job: not job.decoding):
            if job in self.running and self.budget():
                if job.decoding and job.computed % self.size == 0:
                    self.keep(job, job.computed)
                self.take(job, now)
        for job, tokens in self.step.items():
            if not job.decoding:
                self.keep(job, tokens.stop)
        if len(self.waiting) == waited or not self.running:
            while self.waiting and self.budget() and self.start(now):
                pass
        if self.step:
            self.new = [job for job in self.step if not job.prefilled]
            self.step_s = self.spec.step_ms / 1000 + sum(map(self.cost_s, self.step))
            self.stepped_s = now + self.step_s
        for job, tokens in self.step.items():
            if not job.decoding:
                job.prefilled, job.computed = job.prefilled + len(tokens), tokens.stop

    def budget(self):
        return self.spec.step_tokens - sum(map(len, self.step.values()))

    def cost_s(self, job):
        spec, tokens = self.spec, self.step[job]
        if job.decoding:
            ms = spec.decode_ms_per_running + spec.decode_ms_per_k_context * job.length / 1000
        else:
            middle = tokens.start + len(tokens) / 2
            per_k = spec.prefill_ms_per_k + spec.prefill_ms_per_k_per_k * middle / 1000
            ms = len(tokens) / 1000 * per_k
        if job in self.new:
            ms += spec.intake_ms + spec.intake_ms_per_k * job.prompt / 1000
        return ms / 1000

    def start(self, now):
        job = min(self.waiting, key=lambda job: job.order)
        names = job.names[: (job.length - 1) // self.size]
        hit = self.cache.longest_prefix(names, len(names))
        spare, promised = ceil(job.length / self.size) - len(hit), 0
        for other in self.loading + [job for job in self.running if not job.decoding]:
            lacking = ceil(other.length / self.size) - len(other.tip) - other.reserved
            if other in self.loading:
                spare += lacking
            else:
                promised += lacking
        if len(self.running) + len(self.loading) == self.spec.slots:
            return False
        if not self.cache.acquire(hit, 0, None, spare + promised):
            if promised and self.tier.read(names, len(hit)):
                return False
            if not self.cache.acquire(hit, 0, None, spare):
                return False
        self.waiting.remove(job)
        job.tip, job.computed = hit, len(hit) * self.size
        job.to_load = self.tier.read(names, len(hit)) * self.size
        if job.cached is None:
            job.cached = job.computed + job.to_load
        if job.to_load:
            self.grow(job, job.computed + job.to_load, now)
            self.loading.append(job)
            if len(self.loading) == 1:
                self.begin_load(now)
        else:
            self.running.append(job)
            self.take(job, now)
            self.keep(job, self.step[job].stop)
        return True

    def take(self, job, now):
        end = min(job.length, job.computed + min(self.budget(), self.chunk))
        if self.grow(job, end, now):
            self.step[job] = range(job.computed, end)

    def grow(self, job, tokens, now):
        more = ceil(tokens / self.size) - len(job.tip) - job.reserved
        while not self.cache.reserve(more):
            victim = max(self.running, key=lambda job: job.order)
            self.stop(victim, now)
            victim.preemptions += 1
            self.waiting.append(victim)
            if victim is job:
                return False
        job.reserved += more
        return True

    def end_step(self, now):
        step, costs_s = self.step, {job: self.cost_s(job) for job in self.step}
        self.step, self.stepped_s = {}, inf
        for job, tokens in step.items():
            job.computed, job.busy_s = tokens.stop, job.busy_s + costs_s[job]
            job.service_s += self.step_s * sum(at >= job.reached for at in tokens) / len(tokens)
            if job.computed == job.length:
                job.length += 1
                if not job.decoding:
                    job.decoding = True
                    self.running.remove(job)
                    self.running.append(job)
        for job in list(self.running):
            if job.length == job.prompt + job.reply:
                self.stop(job, now)
                job.ended_s = now

    def begin_load(self, now):
        self.load_s = self.loading and self.loading[0].to_load / self.spec.host_load_tokens_per_s
        self.loaded_s = now + self.load_s if self.loading else inf

    def end_load(self, now):
        job = self.loading.pop(0)
        job.computed, job.loaded = job.computed + job.to_load, job.loaded + job.to_load
        job.service_s += 0 if job.preemptions else self.load_s
        self.keep(job, job.computed)
        self.running.append(job)
        self.begin_load(now)

    def keep(self, job, tokens):
        names = job.names[len(job.tip) : tokens // self.size]
        job.tip = self.cache.extend(job.tip, names)
        job.reserved -= len(names)
        self.tier.write(names)

    def stop(self, job, now):
        was_loading = self.loading[:1] == [job]
        (self.running if job in self.running else self.loading).remove(job)
        if was_loading:
            self.begin_load(now)
        self.step.pop(job, None)
        self.keep(job, job.computed)
        self.cache.finish(job.tip, job.reserved, None, job.tip)
        self.tier.touch(job.names[: len(job.tip)])
        job.reached, job.reserved, job.decoding = max(job.reached, job.computed), 0, False
