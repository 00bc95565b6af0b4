/**
 * What the logs record, as immutable values. The batch log has each accepted {@link
 * dev.deltaforge.store.model.Batch}, whose lines are in {@link dev.deltaforge.store.model.Part}s.
 * The version log has each published {@link dev.deltaforge.store.model.Version}, which describes
 * its tables, and its {@link dev.deltaforge.store.model.State}, which names its files.
 */
package dev.deltaforge.store.model;
