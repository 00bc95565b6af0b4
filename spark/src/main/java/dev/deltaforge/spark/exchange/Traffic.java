package dev.deltaforge.spark.exchange;

import java.io.Serializable;

/** What one task put in one tray for a later stage. */
public final class Traffic implements Serializable {
  private static final long serialVersionUID = 1;

  /** How many lanes it sent to. */
  final int lanes;

  final long bytes;

  /** A copy of all its parcels, in frames, or null if they are too big for the driver. */
  final byte[] parcels;

  Traffic(int lanes, long bytes, byte[] parcels) {
    this.lanes = lanes;
    this.bytes = bytes;
    this.parcels = parcels;
  }
}
