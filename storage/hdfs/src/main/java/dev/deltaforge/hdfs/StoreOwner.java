package dev.deltaforge.hdfs;

import dev.deltaforge.store.io.Folders;
import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.security.AccessControlException;

/**
 * Gives what HDFS's superuser makes in another user's store to that user, whose server could
 * otherwise never write there again. Thread-safe.
 */
final class StoreOwner {
  private final String caller;

  /** The user to give new files to, who may be the caller. Null until the first change. */
  private volatile String heir;

  StoreOwner(String caller) {
    this.caller = caller;
  }

  /** Leaves alone a path that is not the caller's, such as a folder that existed already. */
  void bequeath(Hdfs hdfs, String path) throws IOException {
    if (heir == null) {
      heir = find(hdfs);
    }
    try {
      if (!heir.equals(caller) && hdfs.status(path).getOwner().equals(caller)) {
        hdfs.client().setOwner(hdfs.resolve(path), heir, null);
      }
    } catch (AccessControlException noSuperuser) {
      // Such a user shares the store by its group or ACL, which new files inherit.
      heir = caller;
    }
  }

  private String find(Hdfs hdfs) throws IOException {
    try {
      return hdfs.status(Folders.LOGS + "/charter").getOwner();
    } catch (FileNotFoundException | AccessControlException noStore) {
      // Any folder can be a storage, as for an export.
      return caller;
    }
  }
}
