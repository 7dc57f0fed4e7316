"""When a model server offers a waiting step to a peer.

A host sends a chat back to where it was. Only that server knows, in time, that the context has been
lost or that the step would wait.
"""

from collections.abc import Iterable

from stoker.protocol.signals import Load, PoolPlan

HORIZON_TOKENS = 1400
"""A chat's time on a server is reckoned over a few replies."""
TOLL = 10
"""On a full server, prefill that is done twice delays about so many other requests. With 5, a
tenant's chats spread over more servers than they need."""
BACKLOG_WEIGHT = 3
"""Slices go only between the others' steps, so a backlog takes several times its length."""
GAIN_S, GAIN_SHARE = 0.5, 0.15
"""A move must gain this much, since reports are a little old. Where no turn is in a hurry it must
gain the share, since the chats that follow it leave their prefixes behind."""
BACKLOG_S = 4.0
"""Behind this much prefill, even a short step of the longest kind would be late."""
LANE_TOLL, LANE_GAIN_S = 2, 0.1
"""Beside a lane a prefill delays no reply, so a lost context goes to any lane that is idler."""
ROOM_TOLL, COOL, HOT = 20, 0.58, 0.74
"""In full caches, a second copy of a prefix also pushes out contexts, again and again. That counts
between these pressures. Below them, siblings on one server would only wait for each other."""
FILL_WEIGHT, LANE_FILL_WEIGHT = 0.25, 0.35
"""What a full cache adds to a chat's time, as a share of that of its replies."""


def is_crowded(load: Load, slots: int) -> bool:
    return load.backlog_s > BACKLOG_S or load.running + load.queued >= slots


def lane_toll(plan: PoolPlan) -> float:
    """For each second of a prefix that a server computes, though another has it."""
    hot = min(max((plan.pressure - COOL) / (HOT - COOL), 0.0), 1.0) if plan.lane_fill else 0.0
    return LANE_TOLL + ROOM_TOLL * hot


def better_peer(
    mine: Load, peers: Iterable[Load], plan: PoolPlan, slots: int, kept_s: float
) -> str | None:
    """`mine` leaves the step out. `kept_s` is the prefill that a peer would have to do again."""

    costs = plan.costs
    fill_weight = LANE_FILL_WEIGHT if costs.is_lane else FILL_WEIGHT

    def cost_s(load: Load) -> float:
        replies_s = HORIZON_TOKENS * (costs.step_s + load.decode_s)
        crowding = 2 * max((load.running + load.queued) / slots - 0.9, 0.0)
        slow = plan.slow.get(load.instance, 1.0) + crowding + fill_weight * load.cache_fill
        return slow * replies_s + (1 + BACKLOG_WEIGHT * costs.stall) * load.backlog_s

    # When every server is crowded, moves would only add work.
    best = min((peer for peer in peers if not is_crowded(peer, slots)), key=cost_s, default=mine)
    if costs.is_lane:
        least_s = lane_toll(plan) * kept_s + LANE_GAIN_S
    else:
        urgent = plan.paced or is_crowded(mine, slots)
        least_s = TOLL * plan.slowness * kept_s + (GAIN_S if urgent else GAIN_SHARE * cost_s(mine))
    return best.instance if cost_s(mine) - cost_s(best) > least_s else None
