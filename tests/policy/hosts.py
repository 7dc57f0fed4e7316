"""A dispatcher that is told what a host would tell it."""

from stoker.policy.default.concurrency import SANDBOX_TOLERANCE
from stoker.policy.interface import AgentInfo, StepInfo, TurnInfo
from stoker.protocol.signals import Allowance, Directive, Instance, Load, PoolPlan
from tests.policy.rig import AWARE, chat, ok, setting


class Host:
    """It hears from no global controller until `limit` is called, so it plans for itself."""

    def __init__(self, policy=AWARE, models=4, sandboxes=4, slots=None, weighs=None, **options):
        chosen = setting(**options)
        chosen.weights.update(weighs or {})
        self.dispatcher = policy.dispatcher(chosen)
        self.now = 0.0
        self.sessions = 0
        self.instances = [
            Instance(f"m{n}", "model", slots or 64, 1 << 20, 512) for n in range(models)
        ]
        self.instances += [Instance(f"s{n}", "sandbox", slots or 16) for n in range(sandboxes)]
        for instance in self.instances:
            self.dispatcher.instance_up(instance, 0.0)

    def turn(self, woken="", tenant="tenant", root="root", **fields):
        self.sessions += 1
        session = woken or f"session {self.sessions}"
        turn = TurnInfo(session, tenant, root, self.now, not woken, 0.0, **fields)
        self.dispatcher.turn_began(turn, self.now)
        return turn

    def agent(self, turn=None, parent=None):
        agent = AgentInfo(turn or self.turn(), parent, "child" if parent else "root")
        self.dispatcher.agent_began(agent, self.now)
        return agent

    def call(self, agent, tool=None, transcript=None, home=None, stateful=False, salt=""):
        """The step has an `instance` unless it is held."""
        pool = "sandbox" if tool else "model"
        step = StepInfo(agent, pool, tool or pool, self.now, stateful, cache_salt=salt)
        if not tool:
            step.chat, step.home, step.transcript = "chat", home, transcript or chat(("hello", 10))
            step.home_count = len(step.transcript) if home else 0
        if self.dispatcher.step_ready(step, self.now):
            self.send(step)
        return step

    def send(self, step):
        step.instance = self.dispatcher.place(step, self.now)
        return self.dispatcher.hint(step, self.now)

    def release(self):
        steps = self.dispatcher.released(self.now)
        for step in steps:
            assert step.instance is None
            self.send(step)
        return list(steps)

    def finish(self, step, seconds=0.0, held_s=0.0):
        self.now += seconds
        step.agent.steps_done += 1
        (result := ok(seconds, step.instance)).timing.gated_s = held_s
        self.dispatcher.step_ended(step, result, self.now)

    def end(self, agent):
        self.dispatcher.agent_ended(agent, True, self.now)
        if agent.parent is None:
            self.dispatcher.turn_ended(agent.turn, True, self.now)

    def teach(self, tool, seconds, runs=20, root="root"):
        agent = self.agent(self.turn(root=root))
        for _ in range(runs):
            self.finish(self.call(agent, tool), seconds)
        self.end(agent)
        self.wait(5)

    def tick(self, share=1.0):
        return self.dispatcher.summary(share, 0, self.now)

    def wait(self, seconds):
        for _ in range(round(4 * seconds)):
            self.now += 0.25
            self.tick()

    def report(self, usual=None, **changes):
        """Every instance reports the usual load, but for the changes, by name."""
        for each in self.instances:
            fields = (usual or {}) | changes.get(each.name, {})
            self.dispatcher.on_load(Load(each.name, **fields), self.now)
        self.wait(2)

    def limit(self, agents, pool="sandbox", **fields):
        agents /= SANDBOX_TOLERANCE if pool == "sandbox" else 1
        demand = self.tick().pools.get(pool)
        plan = PoolPlan(allowance=Allowance(agents, demand.wanting if demand else 0), **fields)
        self.dispatcher.on_directive(Directive(pools={pool: plan}), self.now)

    def knock(self, count=1, tenant="tenant", root="root"):
        """How many of so many new sessions are let in."""
        return sum(not self.dispatcher.admit(tenant, root, 0.0, self.now) for _ in range(count))
