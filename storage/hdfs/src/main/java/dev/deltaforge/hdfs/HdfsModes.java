package dev.deltaforge.hdfs;

import dev.deltaforge.store.io.Privacy;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.AccessControlException;

/** The modes of folders on HDFS, where a new file always has its folder's group. */
record HdfsModes(Hdfs hdfs) implements Privacy.Modes {
  @Override
  public int of(String folder) {
    return hdfs.call(
        "look at", folder, 0, () -> (int) hdfs.status(folder).getPermission().toShort());
  }

  @Override
  public void set(String folder, int mode, Optional<String> group) throws AccessControlException {
    try {
      if (group.isPresent()) {
        hdfs.client().setOwner(hdfs.resolve(folder), null, group.get());
      }
      hdfs.client().setPermission(hdfs.resolve(folder), new FsPermission((short) mode));
    } catch (AccessControlException refused) {
      throw refused;
    } catch (IOException e) {
      throw hdfs.failure("set the mode of", folder, e);
    }
  }
}
