/**
 * What the store's logs record: accepted batches, published versions, and how far clean-up has
 * come. These classes decide what is true; {@code clean} only deletes what they have let go.
 */
package dev.deltaforge.store.ledger;
