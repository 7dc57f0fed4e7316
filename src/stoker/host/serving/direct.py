"""Admits a direct call, passes it to the core, and waits for its result."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial

from stoker.config import SANDBOX_POOL
from stoker.errors import OverBudget, Refused, Unavailable
from stoker.host.core.direct import root_of
from stoker.host.core.events import CallerLeft, DirectCalled
from stoker.host.core.state import DirectCaller, StepState
from stoker.host.operations.budgets import Budgets
from stoker.host.operations.direct_bills import DirectBiller
from stoker.host.runtime import Runtime
from stoker.host.serving.admission import REFUSALS_MAX, AdmissionControl
from stoker.host.serving.homes import Homes, Keys
from stoker.host.serving.spreading import Call, Spreader
from stoker.protocol.direct import DirectCall, Home, seed_of
from stoker.protocol.outcomes import Result
from stoker.protocol.replies import BYTES_PER_TOKEN_GUESS
from stoker.protocol.transcript import Transcript
from stoker.workflow.calls import ChatState

NEWS_GAP_S = 0.002
"""After telling the other hosts of new homes, a host waits this long for each of them."""


class DirectService:
    """Satisfies `protocol.direct.DirectCalls`."""

    def __init__(
        self,
        runtime: Runtime,
        admission: AdmissionControl,
        peers: Callable[[], Collection[str]],
        draining: Callable[[], bool],
        spreader: Callable[[Call, Callable[[str], bool]], Spreader],
        budgets: Budgets,
        biller: DirectBiller,
    ) -> None:
        """`peers` gives the addresses of the cell's other hosts."""
        self.homes = Homes()
        self.spreader = spreader(self._call_here, runtime.fleet.serves)
        self._rt = runtime
        self._admission = admission
        self._peers = peers
        self._draining = draining
        self._budgets = budgets
        self._biller = biller
        self._pools = {each.pool: 0 for node in runtime.config.nodes for each in node.instances}
        self._tickets: OrderedDict[str, str] = OrderedDict()
        """Kept for refused clients, who do not know to bring one back."""
        self._resting = False
        runtime.state.take_home, runtime.state.give_home = self._take_home, self._give_home

    def has_pool(self, name: str) -> bool:
        return name != SANDBOX_POOL and (name in self._pools or name in self._rt.fleet.pools)

    def context_tokens(self) -> dict[str, int]:
        pools = self._pools | dict.fromkeys(sorted(self._rt.fleet.pools), 0)
        for server in self._rt.fleet.servers.values():
            if tokens := server.instance.context_tokens:
                pools[server.instance.pool] = min(pools[server.instance.pool] or tokens, tokens)
        pools.pop(SANDBOX_POOL, None)
        return pools

    @contextmanager
    def serving(self) -> Iterator[None]:
        self._refuse_if_draining()
        self._rt.gateway_requests += 1
        try:
            yield
        finally:
            self._rt.gateway_requests -= 1

    async def call(self, call: DirectCall) -> Result:
        """Only the host that answers the client bills, since the call may be made in two cells."""
        self._refuse_if_draining()
        result = await self.spreader.call(call)
        if result.timing.instance:
            await self._biller.bill(call.tenant, call.pool, result.timing)
        return result

    def _refuse_if_draining(self) -> None:
        if self._draining() and self._peers():
            raise Unavailable("this host is draining: ask another")

    async def _call_here(self, call: DirectCall) -> Result:
        rt, tenant = self._rt, call.tenant
        if refusal := await self._budgets.refusal(tenant):
            raise OverBudget(refusal)
        transcript, call.transcript = call.transcript, None
        if transcript is None:
            transcript = Transcript(seed=seed_of(tenant))
            transcript.extend(call.messages)
        keys = Keys(call, transcript)
        home, count = self.homes.claim(call, keys)
        if first := not (call.replies or home or self.homes.is_admitted(tenant, keys)):
            await self._enter(call, f"{tenant} {keys.session or keys.whole:x}")
        self.homes.admit(tenant, keys)
        if first and keys.session:
            self._tell_peers()
        number = home.chat if home else rt.rng.getrandbits(63)
        chat = ChatState(0, transcript, home.instance if home else None, count)
        made = sum([len(call.messages[at]) for at in call.replies if at > call.turn_from])
        answer: asyncio.Future[Result] = rt.clock.create_future()
        caller = DirectCaller(call.listener, partial(_resolve, answer))
        rt.handle(
            DirectCalled(
                rt.private_shard, caller, call, f"{tenant} {keys.session or number:x}", first,
                max(rt.wall() - home.at, 0.0) if home else 0.0, made // BYTES_PER_TOKEN_GUESS,
                f"chat-{number:x}", chat,
            )
        )  # fmt: skip
        try:
            return await answer
        finally:
            if caller.step is not None:
                rt.handle(CallerLeft(caller))
            if instance := caller.instance or chat.home:
                self.homes.settle(tenant, keys, Home(number, instance, rt.wall()))
                self._tell_peers()

    def _take_home(self, step: StepState) -> None:
        home, count = self.homes.claim(*_as_direct(step))
        if home and (chat := step.future.call.chat):
            chat.home, chat.home_count, chat.is_borrowed = home.instance, count, True

    def _give_home(self, step: StepState) -> None:
        home = Home(self._rt.rng.getrandbits(63), step.instance or "", self._rt.wall())
        self.homes.settle(step.session.tenant, _as_direct(step)[1], home)
        self._tell_peers()

    async def _enter(self, call: DirectCall, name: str) -> None:
        ticket, began_s = self._tickets.pop(name, ""), self._rt.now()
        admit = partial(
            self._admission.admit, name, call.tenant, ticket, root=root_of(call.pool), stores=False
        )
        try:
            while wait_s := admit(self._rt.now() - began_s):  # noqa: ASYNC110
                await asyncio.sleep(wait_s)
        except Refused as refusal:
            self._tickets[name] = refusal.ticket
            if len(self._tickets) > REFUSALS_MAX:
                self._tickets.popitem(last=False)
            raise

    def _tell_peers(self, rested: bool = False) -> None:
        if self._resting and not rested:
            return
        news = self.homes.take_news()
        self._resting = news is not None
        if news is not None:
            for address in (peers := self._peers()):
                self._rt.send(address, news)
            self._rt.clock.call_later(NEWS_GAP_S * max(len(peers), 1), self._tell_peers, True)


def _as_direct(step: StepState) -> tuple[DirectCall, Keys]:
    """A call of a gateway session, as far as homes know one."""
    transcript = step.transcript
    assert transcript is not None
    call = DirectCall(step.session.tenant, "", "", step.pool, transcript.messages, b"", [], 0, None)
    return call, Keys(call, transcript)


def _resolve(answer: asyncio.Future[Result], result: Result) -> None:
    if not answer.done():
        answer.set_result(result)
