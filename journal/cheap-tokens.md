# Making a watched token cheap

This goes on from [live text](live-text.md), which left a watched token at 50 µs in `production`.
