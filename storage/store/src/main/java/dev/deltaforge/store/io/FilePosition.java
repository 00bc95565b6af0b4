package dev.deltaforge.store.io;

/** One byte of a file, and how many bytes it stands for. */
public record FilePosition(String path, long position, long bytes) {}
