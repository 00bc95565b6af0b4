apiVersion: v2
name: deltaforge
description: The servers of one DeltaForge store, which start their own Spark executors.
version: 0.5.0
appVersion: 0.5.0
