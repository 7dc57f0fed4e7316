"""The distributions that a scenario can write, and samplers for them."""

from bisect import bisect
from collections.abc import Callable, Sequence
from itertools import accumulate
from math import ceil, exp, floor, inf, isfinite, log
from random import Random

from msgspec import Struct, structs

Sampler = Callable[[Random], float]
Counter = Callable[[Random], int]

TOKENS_MAX = 4_000_000

_EXPONENT_MAX = 50.0
_FORMS = "{ min, max }, { mean }, { median, sigma } or { alpha, min }"


class DistributionSpec(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """Uniform, exponential, log-normal or Pareto, told apart by the keys that are present."""

    min: float | None = None
    max: float | None = None
    mean: float | None = None
    median: float | None = None
    sigma: float | None = None
    alpha: float | None = None
    share: float | None = None

    def __post_init__(self) -> None:
        given = {key: value for key, value in structs.asdict(self).items() if value is not None}
        if any(value < 0 or not isfinite(value) for value in given.values()):
            raise ValueError("a distribution's numbers must be finite and not negative")
        shape = given.keys() - {"min", "max", "share"}
        if not (
            shape in ({"mean"}, {"median", "sigma"})
            or (shape == {"alpha"} and "min" in given)
            or (not shape and {"min", "max"} <= given.keys())
        ):
            raise ValueError(f"a distribution is one of {_FORMS}")
        if self.median == 0 or self.alpha == 0:
            raise ValueError("`median` and `alpha` must be above 0")
        if given.get("min", 0) > given.get("max", inf):
            raise ValueError("`min` is above `max`")


Distribution = float | DistributionSpec | list[DistributionSpec]


def check(key: str, distribution: Distribution, most: float = inf) -> None:
    """Raise `ValueError` for what the types alone let through."""
    parts = distribution if isinstance(distribution, list) else [distribution]
    for part in parts:
        sizes = (
            (part.min, part.max, part.mean, part.median)
            if isinstance(part, DistributionSpec)
            else [part]
        )
        if any(size and size > most for size in sizes):
            raise ValueError(f"`{key}` can be at most {most:,}")
    if isinstance(distribution, list):
        shares = [table.share for table in distribution]
        if None in shares or not any(shares):
            raise ValueError(f"each part of the mixture `{key}` needs a `share`, one above 0")
    elif not isinstance(distribution, DistributionSpec) and not 0 <= distribution < inf:
        raise ValueError(f"`{key}` must be finite and not negative")


def chooser(weights: Sequence[float]) -> Counter:
    """Draws an index with chance in proportion to its weight."""
    edges = list(accumulate(weights))
    total, last = edges[-1], len(edges) - 1
    return lambda rng: bisect(edges, rng.random() * total, 0, last)


def sampler(distribution: Distribution, whole: bool = False) -> Sampler:
    if isinstance(distribution, list):
        choose = chooser([table.share or 0.0 for table in distribution])
        parts = [_table_sampler(table, whole) for table in distribution]
        return lambda rng: parts[choose(rng)](rng)
    if isinstance(distribution, DistributionSpec):
        return _table_sampler(distribution, whole)
    return lambda rng: distribution


def counter(distribution: Distribution, least: int, most: int = TOKENS_MAX) -> Counter:
    """A sampler of whole numbers, for a key that counts things."""
    draw = sampler(distribution, whole=True)

    def count(rng: Random) -> int:
        drawn = draw(rng)
        return least if drawn < least else most if drawn > most else int(drawn + 0.5)

    return count


def _table_sampler(table: DistributionSpec, whole: bool) -> Sampler:
    low = table.min or 0.0
    high = inf if table.max is None else table.max
    mean, median, sigma, alpha = table.mean, table.median, table.sigma, table.alpha
    if mean is not None:
        return lambda rng: min(high, max(low, mean * rng.expovariate(1.0)))
    if median is not None and sigma is not None:
        mu = log(median)

        def log_normal(rng: Random) -> float:
            """Most steps draw two of these, and `min` and `max` would take half of the time."""
            exponent = rng.normalvariate(mu, sigma)
            drawn = exp(exponent if exponent < _EXPONENT_MAX else _EXPONENT_MAX)
            return low if drawn < low else high if drawn > high else drawn

        return log_normal
    if alpha is not None:
        return lambda rng: min(high, low * exp(min(_EXPONENT_MAX, rng.expovariate(alpha))))
    if whole:
        first = ceil(low)
        last = max(first, floor(high))
        return lambda rng: rng.randint(first, last)
    return lambda rng: rng.uniform(low, high)
