package dev.rangefence.storage.group;

import dev.rangefence.store.directory.Witness;

/** A node's dealings beyond its own groups, which all of them share. */
public record Outside(Witness witness, PlacementQueries placement, EndKeeper ends) {}
