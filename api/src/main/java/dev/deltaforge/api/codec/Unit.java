package dev.deltaforge.api.codec;

/** The value that says nothing, and takes no bytes. */
public record Unit() {}
