#!/usr/bin/env python3
"""A plain source connector writes rows with Kafka Connect's default JSON, as a schema and a payload. The source must
read the payload. The control has bare rows."""
from common import broken, verdict
from kafka_values_lib import consume, struct, wrapped
from sources_lib import Kafka, copier

kafka, job = Kafka(), copier("long id, String n")
bare = consume(kafka, job, [(None, '{"id": 1, "n": "Oslo"}')], "format=records")
bare == {1: "Oslo"} or broken("the control failed")
found = consume(kafka, job, [(None, wrapped(struct("string"), {"id": 1, "n": "Oslo"}))], "format=records")
verdict(found != {1: "Oslo"}, found)
