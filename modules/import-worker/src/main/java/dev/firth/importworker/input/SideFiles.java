package dev.firth.importworker.input;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Keeps out the files that lie beside data: those that the user names, and well-known ones. */
final class SideFiles {
  /** Only in capitals, since {@code citation.txt} or {@code sales.MD} could be data. */
  private static final Pattern DOCUMENT =
      Pattern.compile(
          "^((?i:README)|LICEN[CS]E|COPYING|NOTICE|CHANGELOG|CITATION)(\\.(txt|rst|html|cff))?$|\\.md$");

  /** These mostly describe the files beside them, but could be data. */
  private static final Pattern DESCRIPTION =
      Pattern.compile(
          "(?i)^((dataset[-_])?(infos?|meta|metadata)|manifest|schema|datapackage)\\.json$"
              + "|^(licen[cs]e|copying|notice|changelog|citation)(\\.txt)?$");

  private final List<Glob> include;
  private final List<Glob> exclude;
  private final SequencedSet<String> unchosen = new LinkedHashSet<>();

  SideFiles(FolderRules rules) {
    this.include = rules.include().stream().map(Glob::of).toList();
    this.exclude = rules.exclude().stream().map(Glob::of).toList();
  }

  /**
   * As in .gitignore, a pattern matches at any depth, and a folder stands for all within it.
   *
   * @param isPath whether it has several names. It may then begin above the folder that was given,
   *     as a path does that is copied from a message or completed by a shell.
   */
  private record Glob(PathMatcher matcher, boolean isPath) {
    static Glob of(String pattern) {
      String inner = pattern.replaceAll("^(\\./|/|\\*\\*/|s3://)|/$", "");
      // Java's ** between slashes needs a folder, and its braces cannot be nested.
      String glob = "{,**/}" + inner.replaceAll("/\\*\\*/(?![^{]*})", "/{,**/}") + "{,/**}";
      try {
        return new Glob(
            FileSystems.getDefault().getPathMatcher("glob:" + glob), inner.contains("/"));
      } catch (PatternSyntaxException e) {
        throw new IllegalArgumentException(
            "'%s' is not a valid pattern. Put \\ before a [ or { of a name".formatted(pattern), e);
      }
    }

    boolean matches(String uri, String name) {
      return matcher.matches(Path.of(name)) || (isPath && reachesFromAbove(uri, name));
    }

    /** A match that ends above the given folder would take in all of its files. */
    private boolean reachesFromAbove(String uri, String name) {
      String folder = uri.substring(0, uri.length() - name.length());
      return matcher.matches(Path.of(uri)) && !matcher.matches(Path.of(folder));
    }
  }

  /**
   * Whether the user's patterns let a file through.
   *
   * @param name its path below the folder that was given, or its own name if it was given itself
   */
  boolean allows(String uri, String name) {
    boolean allowed =
        (include.isEmpty() || matches(include, uri, name)) && !matches(exclude, uri, name);
    if (!allowed) {
      unchosen.add(uri);
    }
    return allowed;
  }

  private static boolean matches(List<Glob> patterns, String uri, String name) {
    return patterns.stream().anyMatch(pattern -> pattern.matches(uri, name));
  }

  private boolean isDocument(InputFile file) {
    return is(DOCUMENT, file);
  }

  /** One that {@code --include} takes by its own name, and not just by its folder, is data. */
  private boolean is(Pattern kind, InputFile file) {
    return kind.matcher(nameOf(file)).find() && !matches(include, nameOf(file), nameOf(file));
  }

  /** The data among a job's files. Descriptions count as data if there is nothing else. */
  List<InputFile> dataAmong(List<InputFile> files, Consumer<String> notes) {
    if (!unchosen.isEmpty()) {
      notes.accept(
          "Left out %d file(s) by --include or --exclude, such as %s"
              .formatted(unchosen.size(), unchosen.getFirst()));
    }
    List<InputFile> documents = files.stream().filter(this::isDocument).toList();
    if (!documents.isEmpty()) {
      notes.accept(
          "Left out %d document(s), such as %s"
              .formatted(documents.size(), documents.getFirst().uri()));
    }
    List<InputFile> rest = files.stream().filter(file -> !isDocument(file)).toList();
    List<InputFile> doubtful = rest.stream().filter(file -> is(DESCRIPTION, file)).toList();
    if (!doubtful.isEmpty() && doubtful.size() < rest.size()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "%s may describe the files beside it, and hold no rows. Leave it out with --exclude %s, or name the data with --include"
              .formatted(doubtful.getFirst().uri(), nameOf(doubtful.getFirst())));
    }
    return rest;
  }

  private static String nameOf(InputFile file) {
    return file.uri().substring(file.uri().lastIndexOf('/') + 1);
  }
}
