package dev.firth.kafka.net;

import dev.firth.server.auth.Caller;
import dev.firth.server.net.BodyBudget;

/**
 * The circumstances of one request.
 *
 * @param caller whose token was valid when the request arrived. Handlers check its scopes.
 * @param memory holds the request's bytes. A handler may grow it for what it builds. It is released
 *     once the answer has been encoded, or dropped because the connection has closed.
 * @param answerMemory for a large answer, until it is encoded. Its budget is apart from that of
 *     requests, so consumers cannot crowd out writers.
 */
public record Call(
    short version,
    String clientId,
    Caller caller,
    Session session,
    BodyBudget.Claim memory,
    BodyBudget.Claim answerMemory) {}
