/** The commands that start, show and stop a cluster. */
package dev.deltaforge.cli.cluster;
