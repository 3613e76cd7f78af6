package dev.firth.runtime.api;

import java.util.List;

/** Hears what one request changes, for the audit log. */
public interface Audit {
  /** Called once the request is allowed and understood, and before anything is stored. */
  void changing(String action, String target, List<String> details);
}
