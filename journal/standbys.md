# Standbys

**This design is being measured, and is off by default** (`replay_early`). It replaces the runs of [replaying before a handover](replaying-early.md).
