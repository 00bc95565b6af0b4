/**
 * What sources and sinks share: their definitions in the store, their passwords, and the threads on
 * which a leader keeps them going. It knows neither kind.
 */
package dev.deltaforge.connect;
