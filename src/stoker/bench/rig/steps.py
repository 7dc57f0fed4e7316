"""A planned step on its way through the rig, and where it lost time."""

import asyncio

from stoker.bench.analysis import losses
from stoker.bench.planning.work import StepWork
from stoker.bench.rig.chats import BlankChat, BlankMessage
from stoker.policy.interface import StepInfo
from stoker.protocol.outcomes import Timing
from stoker.standins.core import EngineRequest
from stoker.standins.spec import ModelSpec


class RigStep(StepInfo):
    """The policy's `StepInfo`, with fields that no policy may read."""

    __slots__ = (
        "blank", "done", "earlier", "number", "plan", "reply", "request", "sent_s", "spec",
        "workspace",
    )  # fmt: skip

    number: int
    plan: StepWork
    blank: BlankChat
    reply: BlankMessage
    workspace: str | None
    """The sandbox of its agent's last stateful step."""
    sent_s: float
    """When the concurrency limit let it go, plus the time for which its result was held."""
    request: EngineRequest
    spec: ModelSpec
    """That of the server which had the request."""
    earlier: list[tuple[EngineRequest, ModelSpec]]
    """The requests that began its reply, and were interrupted."""
    done: asyncio.Future[Timing]


def add_losses(lost: list[float], step: RigStep, now: float) -> None:
    """Share out all of an ended step's time but its warm time."""
    timing, plan = step.done.result(), step.plan
    lost[losses.GATE] += timing.gated_s
    lost[losses.COMMITS] += now - step.sent_s - timing.queued_s - timing.service_s
    if step.chat is None:
        lost[losses.SANDBOXES] += timing.queued_s + timing.service_s - plan.warm_s
        return
    requests, spec = [*step.earlier, (step.request, step.spec)], step.spec
    healthy_s = sum(request.busy_s / spec.time_factor for request, spec in requests)
    service_s = sum(request.service_s for request, _ in requests)
    prompt, load_s, others_s = plan.prompt_tokens, 0.0, 0.0
    if spec.engine == "lane":
        miss_s = healthy_s - spec.alone_s(prompt, plan.new_tokens, 0)
    else:
        miss_s = healthy_s - spec.work_ms(prompt, plan.new_tokens, plan.tokens) / 1000
        own_s = healthy_s - spec.decoding_ms(prompt, prompt + plan.tokens - 1) / 1000
        prefills_s = sum(request.prefills_s for request, _ in requests)
        others_s = max(0.0, prefills_s - own_s * spec.time_factor)
        load_s = sum(spec.load_s(each.loaded_tokens, each.disk_tokens) for each, _ in requests)
    # Slices do prefill that the floor has too, and that much of their time is no loss.
    sliced_s = min(timing.warmed_s, max(0.0, -miss_s))
    lost[losses.CONTROLLER_QUEUE] += timing.queued_s - timing.warmed_s
    lost[losses.SLICES] += timing.warmed_s - sliced_s
    lost[losses.ENGINE_QUEUE] += timing.service_s - service_s
    lost[losses.HOST_LOAD] += load_s
    lost[losses.OWN_MISS] += miss_s + sliced_s
    lost[losses.OTHERS_PREFILL] += others_s
    lost[losses.SHARED_DECODING] += service_s - plan.warm_s - load_s - miss_s - others_s
