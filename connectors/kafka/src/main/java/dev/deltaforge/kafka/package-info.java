/** The source for a Kafka topic whose messages are JSON records or Debezium's change events. */
package dev.deltaforge.kafka;
