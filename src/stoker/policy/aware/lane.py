"""A model server's speeds and its prefill lane, inferred from the replies alone."""

from __future__ import annotations

from stoker.policy.aware.estimates import Histogram, Mean, Rate

FIT_SAMPLES = 16
FADING = 0.97
"""Applied at each fit."""
CONTENDED_WEIGHT = 0.03
SLICE_MIN_S = 0.05


class Lane:
    """Fits `seconds = prefill_s * uncached + decode_s * output + overhead`, trusting most the
    requests that found the lane free."""

    def __init__(self) -> None:
        self.prefill_s = 1 / 20_000
        self.decode_s = 0.0
        """Both for one token. This one is 0 until the first fit."""
        self.free_s = 0.0
        self.busy = Rate(8.0)
        self.brief_decode_s = 1.0
        """The decoding time of the shortest replies."""
        self.reply_tokens = Mean(2000)
        self.reply_squares = Mean(2000)
        self._replies = Histogram()
        self._sums = [0.0] * 9
        self._samples = 0

    def backlog_s(self, now: float) -> float:
        return max(self.free_s - now, 0.0)

    def send(self, uncached: float, now: float) -> bool:
        """Book a request's prefill. True if it finds the lane free."""
        free = self.free_s <= now
        self.free_s = max(self.free_s, now) + uncached * self.prefill_s
        self.busy.add(uncached * self.prefill_s)
        return free

    def observe(
        self, booked: float, uncached: int, output: int, seconds: float, free: bool
    ) -> None:
        self.busy.add((uncached - booked) * self.prefill_s)
        if output > 1:
            self._replies.add(output)
            self.reply_tokens.add(output)
            self.reply_squares.add(output * output)
        expected_s = (
            uncached * self.prefill_s + output * self.decode_s if self.decode_s else seconds
        )
        weight = (1.0 if free else CONTENDED_WEIGHT) / (0.3 + expected_s) ** 2
        x, y, sums = uncached * weight, output * weight, self._sums
        sums[0] += weight
        sums[1] += x
        sums[2] += y
        sums[3] += seconds * weight
        sums[4] += x * uncached
        sums[5] += x * output
        sums[6] += y * output
        sums[7] += x * seconds
        sums[8] += y * seconds
        self._samples += 1
        if self._samples % FIT_SAMPLES == 0:
            self._fit()

    def _fit(self) -> None:
        n, x, y, t, xx, xy, yy, xt, yt = self._sums
        self._sums = [value * FADING for value in self._sums]
        xx, xy, yy = xx - x * x / n + 1e-3 * xx, xy - x * y / n, yy - y * y / n + 1e-3 * yy
        xt, yt = xt - x * t / n, yt - y * t / n
        determinant = xx * yy - xy * xy
        if determinant > 0:
            self.prefill_s = max((xt * yy - yt * xy) / determinant, 1e-9)
            self.decode_s = max((yt * xx - xt * xy) / determinant, 1e-9)
            self.brief_decode_s = self._replies.quantile(0.05) * self.decode_s
