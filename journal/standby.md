# A standby with warm executors
