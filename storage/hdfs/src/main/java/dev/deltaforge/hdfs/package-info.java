/**
 * A store's directory on HDFS, where create-if-absent is a rename without overwrite.
 *
 * <p>HDFS by itself does not sync on close, finishes a write on a shrunken pipeline, answers reads
 * from a deposed NameNode, confirms a repeated change that it has not journalled, and waits minutes
 * for a frozen machine. This package fixes those five.
 */
package dev.deltaforge.hdfs;
