/** Takes a sink's target from version to version: plans each step, and has its rows written. */
package dev.deltaforge.connect.deliver;
