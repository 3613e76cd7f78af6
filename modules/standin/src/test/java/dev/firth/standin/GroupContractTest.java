package dev.firth.standin;

class GroupContractTest extends StandInContractTest {
  @Override
  int processCount() {
    return 3;
  }
}
