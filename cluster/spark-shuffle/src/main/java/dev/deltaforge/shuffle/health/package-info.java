/**
 * The driver's view of its executors: which are silent, which get no tasks for a while, and which
 * relay fetches and keep replicas for which.
 */
package dev.deltaforge.shuffle.health;
