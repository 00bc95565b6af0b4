/** What a server counts, for Prometheus. {@code docs/alerts.yml} shows what to do with it. */
package dev.deltaforge.server.metrics;
