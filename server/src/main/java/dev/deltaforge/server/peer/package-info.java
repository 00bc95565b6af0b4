/** How the servers and the ingest processes of one store find and call each other. */
package dev.deltaforge.server.peer;
