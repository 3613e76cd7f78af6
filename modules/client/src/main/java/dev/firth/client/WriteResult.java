package dev.firth.client;

import dev.firth.wire.Answer;
import java.util.List;

/** A write that is durable, with one part for each bucket that it touched. */
public record WriteResult(String id, List<Answer.Ack> parts) {}
