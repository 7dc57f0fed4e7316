# Where the time goes on the production path

## The questions

They need 32 cores that nothing else is using, so one such VM is borrowed for them.

1. What is the largest `production` that the released runtime holds with its text on time, and where does the time go there?
2. What happens at the whole size of 40,000 sessions?
3. How many times the cores of `peak` does it take, at the same size?
4. The same for `production-mixed`.
