/** What the logs record: accepted batches and published versions, as immutable values. */
package dev.deltaforge.store.model;
