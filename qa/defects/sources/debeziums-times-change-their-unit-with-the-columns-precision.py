#!/usr/bin/env python3
"""A column goes from time(0) to time(6), so Debezium sends microseconds in place of milliseconds. A long must get one
unit, or the source must ask for it. The control was time(6) all along."""
from common import broken, verdict
from kafka_values_lib import DEBEZIUM, consume, event
from sources_lib import Kafka, copier

kafka, job = Kafka(), copier("long id, long n")
MILLIS, MICROS = "int32 io.debezium.time.Time", "int64 io.debezium.time.MicroTime"
LATER, RIGHT = event(2, MICROS, 90_000_000), {1: 90_000_000, 2: 90_000_000}
consume(kafka, job, [event(1, MICROS, 90_000_000), LATER], *DEBEZIUM) == RIGHT or broken("the control failed")
mixed = [event(1, MILLIS, 90_000), LATER]
unasked, declared = consume(kafka, job, mixed, *DEBEZIUM), consume(kafka, job, mixed, *DEBEZIUM, "time.unit=micros")
if "altered=0:1" in declared:
    declared = consume(kafka, job, mixed, *DEBEZIUM, "time.unit=micros", "altered=0:1")
verdict((unasked != RIGHT and "time.unit" not in unasked) or declared != RIGHT, f"{unasked}, and then {declared}")
