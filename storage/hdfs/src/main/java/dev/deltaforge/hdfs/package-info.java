/**
 * A store's directory on HDFS, where create-if-absent is a rename without overwrite.
 *
 * <p>HDFS by itself does not sync on close, finishes a write on a shrunken pipeline, answers reads
 * from a deposed NameNode, confirms a repeated change that it has not journalled, and waits minutes
 * for a frozen machine. This package fixes those five.
 *
 * <p>Settings come from {@code HADOOP_CONF_DIR}, over the short deadlines in {@code
 * client.properties}. Our own failover provider notices a change of NameNode, after which the
 * client passes a barrier before it reads an entry. So the name service must list its NameNodes,
 * and observers serve no reads.
 */
package dev.deltaforge.hdfs;
