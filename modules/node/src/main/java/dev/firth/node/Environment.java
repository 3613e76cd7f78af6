package dev.firth.node;

import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Store;
import io.netty.buffer.ByteBufAllocator;

/**
 * Everything outside a node. A server supplies threads and sockets, the simulation supplies fakes.
 *
 * @param pulseLoop runs heartbeats alone, so that a busy node is not taken for a dead one
 * @param pulseStore the same store, on connections that carry no bulk data
 */
public record Environment(
    Loop loop,
    Store store,
    Loop pulseLoop,
    Store pulseStore,
    Peers peers,
    ByteBufAllocator allocator) {}
