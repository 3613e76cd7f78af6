# One cell on separate machines, with shorter waits

## The questions

Written before any machine was borrowed.

1. Which of the waits that Firth chooses can go, and what does each cost in puts, CPU and the other kind of writer? One machine cannot tell, since a message between small machines takes 5 to 15 ms there and well under one here, and since 16 owners and their load do not fit on it beside other work.
2. Taking turns with 0.6.0, does the result have medians of 0.5 s for gateways and 0.32 s for robots, half the p99, and no wait over 5 s after one failure?
3. Where does the time go afterwards, at full size?
