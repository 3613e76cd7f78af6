package dev.firth.tables.head;

import java.util.List;

/** The least that a read of a head which begins now must find. */
public record Floor(long counter, List<Evidence> evidence) {
  public static Floor of(List<Evidence> evidence) {
    return new Floor(0, evidence);
  }
}
