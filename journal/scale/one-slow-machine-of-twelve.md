# One slow machine among twelve

**Question.** When a competing process takes 40% or more of one machine's CPU time, what moves its rooms, why do they not return, and do the other machines' rooms hold the gates?

**Why one machine cannot answer it.** The collapse needs a tunnel whose CPU time competes with the server's. The simulator's link costs none. Twelve is the smallest size that has shown it.

**Second question.** With the fixes, do three runs in a row at 612 rooms hold every gate, do the other machines' rooms hold them beside a machine that loses 40%, and does creation hold at the full size's 21,400 a second?
