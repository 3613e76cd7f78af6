"""Fills a store with the real earlier releases, and checks it after an upgrade to this code."""
