"""The default policy. It learns durations, sizes and speeds by watching.

Inside this package times are in the workload's seconds: real ones times `Setting.speed`.
"""
