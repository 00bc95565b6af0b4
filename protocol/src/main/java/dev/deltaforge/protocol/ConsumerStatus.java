package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * How far a named reader of the changes has come.
 *
 * @param lagVersions how many versions have been published after its own
 * @param lagS the seconds since the first of those was published; null once that version is gone
 * @param expired whether clean-up has taken its version, so that it must start again from 0
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ConsumerStatus(
    String name,
    long version,
    String versionId,
    long lagVersions,
    Double lagS,
    boolean expired,
    ConsumerLimit limit) {}
