/** What a cluster consists of: its daemons with their hosts, ports and folders, and its secret. */
package dev.deltaforge.launcher.description;
