package dev.deltaforge.engine.state;

import java.io.Serializable;

/**
 * Why a record is set aside.
 *
 * @param batch the id of the batch that set it aside
 * @param sinceMillis when that batch was received, in milliseconds since the epoch
 */
public record QuarantineNote(String batch, long sinceMillis, String reason)
    implements Serializable {}
