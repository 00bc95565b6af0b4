#!/usr/bin/env python3
"""A bytea column holds text, and the field is a String. The field must not get the Base64 that the event has. The
control's column is of text."""
from common import broken, verdict
from kafka_values_lib import DEBEZIUM, consume, event
from sources_lib import Kafka, copier

kafka, job = Kafka(), copier("long id, String n")
consume(kafka, job, [event(1, "string", "hello")], *DEBEZIUM) == {1: "hello"} or broken("the control failed")
found = consume(kafka, job, [event(1, "bytes", "aGVsbG8=")], *DEBEZIUM)
verdict(found != {1: "hello"} and "byte[]" not in found, found)
