package dev.deltaforge.store;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;

/**
 * The two folders of a draft, or of all drafts of a branch, with their {@link OpenDrafts} markers.
 */
final class DraftFolders {
  private final Workspace workspace;
  private final OpenDrafts drafts;
  private final String name;
  private boolean opened;
  private boolean sealed;

  DraftFolders(Storage storage, OpenDrafts drafts, String name) {
    this.workspace = new Workspace(storage);
    this.drafts = drafts;
    this.name = name;
  }

  synchronized void allowAbandoning() {
    if (!opened) {
      input();
      // Set first, since a marker whose making fails may appear all the same.
      opened = true;
      drafts.open(name);
    }
  }

  String input() {
    return workspace.made(OpenDrafts.inputFolder(name));
  }

  String state() {
    return workspace.made(OpenDrafts.stateFolder(name));
  }

  boolean holds(String file) {
    return holdsDerived(file) || Folders.parentOf(file).equals(OpenDrafts.inputFolder(name));
  }

  boolean holdsDerived(String file) {
    return Folders.parentOf(file).equals(OpenDrafts.stateFolder(name));
  }

  /** Must come before each commit. Returns false if the files have been given up. */
  synchronized boolean seal() {
    sealed = sealed || (opened && drafts.seal(name));
    return sealed || !opened;
  }

  synchronized boolean areLost() {
    return opened && !sealed && drafts.isAbandoned(name);
  }

  /** See {@link Workspace#mayBeNamed(boolean)}. */
  void mayBeNamed(boolean named) {
    workspace.mayBeNamed(named);
  }

  boolean mayBeNamed() {
    return workspace.mayBeNamed();
  }

  /** Deletes the folders, if surely nothing names them. */
  void close() {
    drafts.close(name);
    workspace.tidy();
  }
}
