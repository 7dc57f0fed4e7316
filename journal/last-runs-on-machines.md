# A whole cell and ten quarter cells, on the code of 0.6.0

## The questions

These were written before the machines started.

1. Is a whole cell of `production` valid, with every answer and every shown word right, through each fault and a rolling deploy? [The last](full-caches-on-machines.md) [two runs](real-size-on-machines.md) left 438 and 46 replies wrong, and no run of this size has had their fixes. It needs about 340 cores. The calm window is seconds 600 to 1,200, with a burst from 800 to 1,000.
2. Is a quarter cell valid and right, on the default log, in the same window?
3. If it is, what do ten such cells cost over one, in CPU for a step and in overhead at p99?
