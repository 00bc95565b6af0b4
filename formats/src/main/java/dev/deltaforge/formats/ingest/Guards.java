package dev.deltaforge.formats.ingest;

import dev.deltaforge.store.Store;

/** What the guards of one process remember from batch to batch, so that most read no file. */
record Guards(OrderKinds orderKinds, LosingLines losingLines, Removals removals) {
  Guards(Store store) {
    this(new OrderKinds(store), new LosingLines(store), new Removals(store));
  }
}
