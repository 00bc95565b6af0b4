package dev.deltaforge.formats.source;

import dev.deltaforge.formats.convert.TableColumns;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.BitSet;
import java.util.List;

/**
 * Some rows of a lake table's Parquet file, which every machine of a cluster can reach.
 *
 * @param positions of the rows in the file
 * @param deletes whether each row stands for the delete of its key
 */
public record TableRows(TableFile file, TableColumns columns, BitSet positions, boolean deletes)
    implements FileSource {
  @Override
  public String name() {
    return file.name();
  }

  @Override
  public long size() {
    return file.size();
  }

  /** The table says what a partition's values are, and a folder's name may differ. */
  @Override
  public List<String> folders() {
    return List.of();
  }

  @Override
  public InputStream open() throws IOException {
    return Channels.newInputStream(file.open());
  }

  @Override
  public SeekableByteChannel openSeekable(InputStream in) throws IOException {
    in.close();
    return file.open();
  }
}
