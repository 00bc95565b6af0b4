package dev.deltaforge.launcher.catchup;

import dev.deltaforge.launcher.description.Daemon;
import java.io.IOException;
import java.io.InputStream;

/** Reads the disks of ZooKeeper servers, JournalNodes and NameNodes, running or not. */
public interface Disks {
  Inventory inventory(Daemon daemon) throws IOException;

  /** Opens a file that an inventory named. A stream that is cut short throws. */
  InputStream open(Daemon daemon, String file) throws IOException;
}
