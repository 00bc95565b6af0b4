package dev.deltaforge.cli;

import java.nio.file.Path;

class OnAStoreTest extends TargetContract {
  @Override
  String reach(Path store) {
    return store.toString();
  }
}
