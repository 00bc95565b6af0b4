package dev.deltaforge.store.io;

/** One byte of a file. */
public record FilePosition(String path, long position) {}
