"""How busy `production`'s prefill lanes must be, if the best contexts are let go.

    python benchmarks/cache_bound.py

A context that is out of the cache for T seconds frees T token-seconds for each token that is
computed again. So the best policy lets go of the waits with the longest expected rest, and it is
counted here with a steady load, one pooled cache, shared prefixes held once and no queues.
"""

import numpy as np

TURNS, AGENTS, CACHE_K, LANE_K = 40_000, 7.5, 1310.72, 20.0
SERVERS, THINK_S, TURN_S = 400, 1570, 400
TASK_K, BLOCK_K, PLANNER_K = 2.0, 0.512, 9.0
SHARED_K = 5.0
"""Once for each turn, since tenants have salts: the system prompt, their text and the brief."""
rng = np.random.default_rng(1)


def lognormal(median: float, sigma: float, size: object) -> np.ndarray:
    return median * np.exp(sigma * rng.standard_normal(size))


def tests_s(size: object) -> np.ndarray:
    which, stuck = rng.random(size), np.minimum(90 * rng.random(size) ** -0.5, 600)
    usual = np.where(which < 0.99, lognormal(14, 0.6, size), stuck)
    return np.where(which < 0.03, rng.uniform(0.5, 2, size), usual)


def main() -> None:
    shape = round(TURNS * AGENTS / 5), 60
    place, steps = np.arange(60), rng.integers(15, 61, (shape[0], 1))
    is_model, is_test = place % 2 == 0, place % 4 == 3
    reply_k = np.clip(lognormal(0.15, 1.1, shape), 0.008, 8)
    reply_k = np.where(rng.random(shape) < 0.0005, rng.uniform(10, 30, shape), reply_k)
    added_k = np.where(is_model, reply_k, np.minimum(lognormal(0.5, 0.8, shape), 8))
    factor = lognormal(1, 0.5, (shape[0], 1)) * np.ones(shape)
    seconds = np.where(is_test, factor * tests_s(shape), lognormal(0.4, 0.9, shape))
    seconds = np.where(is_model, 12 * reply_k + 0.05, seconds) * (place < steps)
    own_k = TASK_K + np.cumsum(added_k, axis=1) - np.where(is_model, 0, added_k + BLOCK_K / 2)
    returns = place + 1 < steps
    new_k = ((added_k + BLOCK_K / 2) * ~is_model * returns).sum() / shape[0] + TASK_K
    waits = is_test & (place < steps)
    k, wait_s, factor, back = own_k[waits], seconds[waits], factor[waits], returns[waits]

    def frontier(out_s: np.ndarray) -> tuple[float, float]:
        """For each agent: the token-seconds that are freed, and the tokens computed again."""
        return (k * out_s).sum() / shape[0], (k * back)[out_s > 0].sum() / shape[0]

    def by_factor(least: float, lag_s: float) -> np.ndarray:
        """Slow sessions' contexts go at once, and the others' when their tests seem stuck."""
        return np.maximum(wait_s - np.where(factor > least, 0, 55 * factor) - lag_s, 0)

    leasts = np.geomspace(8, 0.3, 60)
    policies = {
        "each wait is known": (1.0, [frontier(wait_s * (wait_s > 14 * at)) for at in 6 * leasts]
                               + [frontier(wait_s)]),
        "each session's speed is known": (1.0, [frontier(by_factor(at, 0)) for at in leasts]),
        "and the engine is LRU": (0.94, [frontier(by_factor(at, 6)) for at in leasts]),
    }  # fmt: skip
    print("sessions, working contexts over the caches, lanes needed;", "; ".join(policies))
    for sessions in 40_000, 42_000, 44_000, 47_000, 50_000:
        turns = sessions / SERVERS / (THINK_S + TURN_S)
        held_k = turns * (AGENTS * (own_k * seconds).sum() / shape[0] + SHARED_K * TURN_S)
        needed = turns * (AGENTS * new_k + SHARED_K) / LANE_K
        cells = []
        for usable, points in policies.values():
            freed, again = turns * AGENTS * np.array([(0, 0), *points]).T
            again_k = np.interp(held_k - usable * CACHE_K, freed, again, right=np.inf)
            cells.append(f"{needed + (again_k + 2 * turns * PLANNER_K) / LANE_K:.2f}")
        print(sessions, f"{held_k / CACHE_K:.2f} {needed:.2f};", "; ".join(cells))


if __name__ == "__main__":
    main()
